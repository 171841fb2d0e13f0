# Checks at startup

A node that cannot work in its environment refuses to start, before it touches its data directory.

| Problem | Chosen | Rejected |
|---|---|---|
| zstd was loaded at the first large bulk, which got 500 if the temporary directory was `noexec`. | Load it at startup, and name `java.io.tmpdir` in the error. | Extracting it to `path.data`, which is as often `noexec`. |
| `network.host: 0.0.0.0` was published, so peers dialed themselves. | Refuse, and name `network.publish_host`. | Guessing an interface, which is wrong on hosts with a container bridge and fails as silently. An exception for a single node, which others can join later and which gives its address to sniffing clients. |
| With one processor the JVM selects SerialGC. | `-XX:+AlwaysActAsServerClassMachine` | `-XX:+UseG1GC`, with which a JVM does not start if the operator names another collector. |
| `security init` accepted names with underscores, outer hyphens or long labels, which the JDK's TLS rejects. | Validate with the JDK's own `SNIHostName`. | A stricter regular expression, which would repeat the JDK's rules. |

`StartupCheckIT` has one test for each, and all four fail on 0.1.0. It makes the library's load fail with a missing temporary
directory, because a `noexec` mount needs privileges or user namespaces. A manual run on a `noexec` tmpfs gave the same error.
