<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seqstore</groupId>
    <artifactId>seqstore-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>seqstore-migration</artifactId>
  <description>Converts the controller directory of release 0.1.0</description>

  <dependencies>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
      <version>4.36.2</version>
    </dependency>
  </dependencies>
</project>
