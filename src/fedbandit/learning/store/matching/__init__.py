"""Match levels: by how much a customer's level for an offer multiplies that offer's rate.

The rest of the store's learner sees one rate per offer, which is the mean over the store's checkouts. A decision adds
its lift to the offer's exposure instead of 1, and a decision without levels has the lift 1.
"""
