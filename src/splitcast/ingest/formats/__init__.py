"""One reader per file format. Each fills a `SampleSet`, and validates nothing else."""
