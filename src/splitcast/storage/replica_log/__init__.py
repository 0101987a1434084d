"""A replica's durable log and vote, and the evidence that its disk has not been rolled back."""
