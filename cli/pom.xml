<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.piecewise</groupId>
    <artifactId>piecewise</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>piecewise-cli</artifactId>
  <description>The piecewise command.</description>

  <dependencies>
    <dependency>
      <groupId>dev.piecewise</groupId>
      <artifactId>piecewise-gate</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piecewise</groupId>
      <artifactId>piecewise-proof</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piecewise</groupId>
      <artifactId>piecewise-admin</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piecewise</groupId>
      <artifactId>piecewise-audit</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piecewise</groupId>
      <artifactId>piecewise-examples</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Gathers every jar in target/lib, so that a built tree runs without Maven. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
              <overWriteSnapshots>true</overWriteSnapshots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
