<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seqstore</groupId>
    <artifactId>seqstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>seqstore-replication</artifactId>
  <description>The replication protocol as deterministic state machines</description>

  <dependencies>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-common</artifactId>
    </dependency>
  </dependencies>
</project>
