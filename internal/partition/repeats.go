package partition

import (
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// A backlog or an import has many samples of each series. A peer message then holds the
// hash and the key only for the first. Each other sample has the distance to an earlier
// one of its series, which is constant from scrape to scrape and so forms runs.

// getRepeatDistances returns the distances, or nil without HasRepeats. Hashes must not change afterwards.
func (s *Samples) getRepeatDistances() []uint32 {
	if s.distances == nil && s.HasRepeats {
		s.distances = findRepeatDistances(s.Hashes)
	}
	return s.distances
}

// FindEarlierSample returns the index of an earlier sample of the series at index, or -1 if none is known.
func (s *Samples) FindEarlierSample(index int) int {
	if distances := s.getRepeatDistances(); len(distances) > 0 && distances[index] != 0 {
		return index - int(distances[index])
	}
	return -1
}

// findRepeatDistances returns a distance for each sample: 0 for the first of a series.
func findRepeatDistances(hashes []serieskey.Hash) []uint32 {
	distances, firstIndexes := make([]uint32, len(hashes)), map[serieskey.Hash]int{}
	distance := 0
	for index, hash := range hashes {
		if distance == 0 || hashes[index-distance] != hash {
			firstIndex, isRepeat := firstIndexes[hash]
			if !isRepeat {
				firstIndex, firstIndexes[hash] = index, index
			}
			distance = index - firstIndex
		}
		distances[index] = uint32(distance)
	}
	return distances
}

// selectFirsts returns the elements of column whose distance is 0, or all without distances.
func selectFirsts[T any](column []T, distances []uint32) (firsts []T) {
	if len(distances) == 0 {
		return column
	}
	for index := range column {
		if distances[index] == 0 {
			firsts = append(firsts, column[index])
		}
	}
	return firsts
}

// countFirsts returns the length that selectFirsts gives sampleCount elements. It fails
// decoder for a distance that precedes the first sample.
func countFirsts(decoder *wire.Decoder, distances []uint32, sampleCount int) int {
	for index, distance := range distances {
		if int(distance) > index {
			decoder.Failf("repeat distance %d at sample %d", distance, index)
		}
		if distance != 0 {
			sampleCount--
		}
	}
	return sampleCount
}

// expandFirsts is the inverse of selectFirsts. It reuses the memory of firsts.
func expandFirsts[T any](firsts []T, distances []uint32) []T {
	if len(distances) == 0 || len(firsts) == 0 {
		return firsts
	}
	column := append(firsts, make([]T, len(distances)-len(firsts))...)
	remaining := column[len(column)-len(firsts):]
	copy(remaining, firsts)
	for index, distance := range distances {
		if distance == 0 {
			column[index], remaining = remaining[0], remaining[1:]
		} else {
			column[index] = column[index-int(distance)]
		}
	}
	return column
}
