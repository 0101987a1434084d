"""Request rate, overload and connection memory of one training site on one core."""
