<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <formats>
    <!-- The jars are already compressed. -->
    <format>tar</format>
  </formats>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
  </dependencySets>
  <fileSets>
    <fileSet>
      <directory>${project.parent.basedir}</directory>
      <outputDirectory></outputDirectory>
      <includes>
        <include>bin/lockstep</include>
        <include>bin/environment.sh</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>*.md</include>
        <include>LICENSE</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
