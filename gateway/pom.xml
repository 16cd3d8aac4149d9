<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.guardmesh</groupId>
    <artifactId>guardmesh-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>guardmesh-gateway</artifactId>

  <properties>
    <!-- The tests mostly wait, so one class runs on each 8 cores, and at least one. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-node</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.github.jaredmdobson</groupId>
      <artifactId>concentus</artifactId>
      <version>1.0.2</version>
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
</project>
