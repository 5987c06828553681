"""The replicated coordinator: state machine and HTTPS API."""
