"""The operator's side: the admin client, and the procedures behind the admin commands."""
