<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.guardmesh</groupId>
    <artifactId>guardmesh-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>guardmesh-system-tests</artifactId>
  <description>Tests of node processes with browsers, ffmpeg and network namespaces.</description>

  <properties>
    <!-- Every test of this module is a real-time test. -->
    <gate.groups>gate</gate.groups>
    <!-- A class with its browsers and nodes takes up to 4 cores. -->
    <forkCount>0.25C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-core</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-node</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
