"""One module per subcommand. Each module exports a click command named `command`."""
