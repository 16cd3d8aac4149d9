<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.guardmesh</groupId>
    <artifactId>guardmesh-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>guardmesh-ns3</artifactId>
  <description>Runs the simulator on ns-3's radio. It is not part of the release archive.</description>

  <dependencies>
    <dependency>
      <groupId>org.guardmesh</groupId>
      <artifactId>guardmesh-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
