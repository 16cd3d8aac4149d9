<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.guardmesh</groupId>
    <artifactId>guardmesh-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>guardmesh-lab</artifactId>

  <properties>
    <excludedGroups>seed-search</excludedGroups>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-emulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-node</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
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
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>${simulation.options}</argLine>
          <!-- One test runs on each core. Threads share the JIT compiler's work, unlike forks. -->
          <systemPropertyVariables>
            <junit.jupiter.execution.parallel.enabled>true</junit.jupiter.execution.parallel.enabled>
            <junit.jupiter.execution.parallel.mode.default>concurrent</junit.jupiter.execution.parallel.mode.default>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
