"""A storm beside held downloads in a large chain: alone, during a recall or an import, and with a lost leader."""
