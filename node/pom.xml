<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seqstore</groupId>
    <artifactId>seqstore-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>seqstore-node</artifactId>
  <description>Shard event loops, request routing and recovery scheduling</description>

  <dependencies>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jruby.joni</groupId>
      <artifactId>joni</artifactId>
    </dependency>
    <dependency>
      <!-- Only its pattern definitions are used. -->
      <groupId>io.krakens</groupId>
      <artifactId>java-grok</artifactId>
      <scope>runtime</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-migration</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seqstore</groupId>
      <artifactId>seqstore-search</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
    </dependency>
  </dependencies>
</project>
