"""Formats figures, and the table that compares Walshift with PostgreSQL."""

import statistics

# By label.
Figures = dict[str, float]
# The value of each repetition, by row of the summary.
Samples = dict[str, list[float]]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_figures(figures: Figures) -> str:
    return "; ".join(f"{label}: {format_number(value)}" for label, value in figures.items())


def format_samples(values: list[float]) -> str:
    if not values:
        return "-"
    spread = f" ({format_number(min(values))}-{format_number(max(values))})" if values[1:] else ""
    return format_number(statistics.median(values)) + spread


def print_summary(walshift: Samples, postgres: Samples, postgres_name: str) -> None:
    rows = [["", "Walshift", postgres_name, "ratio"]]
    for label, values in walshift.items():
        ratio = "-"
        if postgres[label] and statistics.median(postgres[label]) != 0:
            ratio = f"{statistics.median(values) / statistics.median(postgres[label]):.3g}"
        rows.append([label, format_samples(values), format_samples(postgres[label]), ratio])
    label_width, *widths = (max(map(len, column)) for column in zip(*rows))
    print()
    for label, *cells in rows:
        print(label.ljust(label_width), *map(str.rjust, cells, widths), sep="  ")
