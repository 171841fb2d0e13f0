<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seqstore</groupId>
    <artifactId>seqstore-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>seqstore-columnar</artifactId>
  <description>The byte-exact column codec for document sources</description>

  <dependencies>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-common</artifactId>
    </dependency>
    <dependency>
      <groupId>com.carrotsearch</groupId>
      <artifactId>hppc</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
  </dependencies>
</project>
