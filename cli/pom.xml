<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.guardmesh</groupId>
    <artifactId>guardmesh-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>guardmesh-cli</artifactId>

  <properties>
    <!-- The tests mostly wait, so one class runs on each 8 cores, and at least one. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-lab</artifactId>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-node</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.zxing</groupId>
      <artifactId>core</artifactId>
      <version>3.5.4</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-node</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-core</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <!-- The launcher runs this module's jar with the jars in target/lib. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>org.bouncycastle</excludeGroupIds>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!--
        Checking BouncyCastle's jar signature costs each JVM 6 MB, and keeps the classes out of class-data
        sharing. Only its JCE provider needs the signature, and guardmesh does not use that.
      -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <jar destfile="${project.build.directory}/lib/bcprov-unsigned.jar" level="1">
                  <zipfileset src="${org.bouncycastle:bcprov-jdk18on:jar}"
                      excludes="META-INF/*.SF,META-INF/*SA,META-INF/MANIFEST.MF"/>
                  <manifest>
                    <attribute name="Multi-Release" value="true"/>
                  </manifest>
                </jar>
                <!-- JNA would copy its library from the jar to a temporary file, which fails on a full disk. -->
                <unzip src="${net.java.dev.jna:jna:jar}" dest="${project.build.directory}/lib/native">
                  <patternset includes="com/sun/jna/linux-*/*"/>
                </unzip>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
