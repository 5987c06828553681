"""Dated results of offers and campaigns, which are recorded once and then only refined by late evidence."""
