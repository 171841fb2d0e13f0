<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seqstore</groupId>
    <artifactId>seqstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>seqstore-controller</artifactId>
  <description>Metadata state machine, allocation, failure detection and Raft</description>

  <dependencies>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
  </dependencies>
</project>
