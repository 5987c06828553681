"""An operator's changes: their types, their checks and their application."""
