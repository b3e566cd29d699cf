package report

import (
	"fmt"
	"math"
)

// The size of a chart's plot area in SVG units; report.html draws margins around it.
const (
	plotWidth, plotHeight = 480, 200
	maxTickCount          = 5
	// maxCumulativePoints bounds the size of a distribution's line.
	maxCumulativePoints = 400
)

// Point is an x and a y value, both finite and not negative.
type Point [2]float64

// Series is one line.
type Series struct {
	Name   string  `json:"name"`
	Points []Point `json:"points"`
}

// Chart is a line chart whose axes start at 0.
type Chart struct {
	Title  string   `json:"title"`
	XLabel string   `json:"x_label"`
	YLabel string   `json:"y_label"`
	Series []Series `json:"series"`
	// Markers are x values at which something happened, such as a fault.
	Markers []float64 `json:"markers,omitempty"`
}

// NewCumulativeSeries returns the percentage of sorted samples at or below each
// value. Infinite samples keep the line from reaching 100.
func NewCumulativeSeries(name string, sorted []float64) Series {
	series := Series{Name: name}
	stride := 1 + len(sorted)/maxCumulativePoints
	for index, value := range sorted {
		if !math.IsInf(value, 0) && (len(sorted)-1-index)%stride == 0 {
			if len(series.Points) == 0 {
				series.Points = append(series.Points, Point{value, 0})
			}
			series.Points = append(series.Points, Point{value, 100 * float64(index+1) / float64(len(sorted))})
		}
	}
	return series
}

type tick struct {
	Position float64
	Label    Figure
}

// Layout is a chart in SVG coordinates.
type Layout struct {
	XTicks, YTicks []tick
	// Lines holds the points attribute of each series.
	Lines   []string
	Markers []float64
}

// newAxis returns ticks at round values up to at least maximum, and the SVG units per value.
func newAxis(maximum, length float64) (ticks []tick, scale float64) {
	if maximum <= 0 {
		maximum = 1
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxTickCount)))
	var step float64
	for _, factor := range []float64{1, 2, 5, 10} {
		if step = factor * magnitude; maximum <= step*maxTickCount {
			break
		}
	}
	stepCount := math.Ceil(maximum / step)
	for index := range int(stepCount) + 1 {
		ticks = append(ticks, tick{float64(index) / stepCount * length, Figure(float64(index) * step)})
	}
	return ticks, length / (stepCount * step)
}

// GetLayout scales the chart to its plot area.
func (c Chart) GetLayout() Layout {
	var maximum Point
	for _, series := range c.Series {
		for _, point := range series.Points {
			maximum = Point{max(maximum[0], point[0]), max(maximum[1], point[1])}
		}
	}
	var layout Layout
	var xScale, yScale float64
	layout.XTicks, xScale = newAxis(maximum[0], plotWidth)
	layout.YTicks, yScale = newAxis(maximum[1], -plotHeight)
	for _, series := range c.Series {
		var line []byte
		for _, point := range series.Points {
			line = fmt.Appendf(line, "%.1f,%.1f ", point[0]*xScale, point[1]*yScale)
		}
		layout.Lines = append(layout.Lines, string(line))
	}
	for _, marker := range c.Markers {
		layout.Markers = append(layout.Markers, min(marker*xScale, plotWidth))
	}
	return layout
}
