package io.seqstore.cli.security;

import picocli.CommandLine.Command;

/** Groups the security subcommands. */
@Command(
        name = "security",
        description = "Create the certificates and the credential of a secured cluster.",
        subcommands = InitCommand.class)
public final class SecurityCommand {}
