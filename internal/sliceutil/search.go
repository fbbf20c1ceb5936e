package sliceutil

// CountThrough returns the number of ascending timestamps at or before limit. It has no
// branch that depends on them. Their differences from limit must not overflow.
func CountThrough(timestamps []int64, limit int64) (count int) {
	for span := len(timestamps) + 1; span > 1; span -= span / 2 {
		count += span / 2 & int((timestamps[count+span/2-1]-limit-1)>>63)
	}
	return count
}

// CountThroughNear is CountThrough, in constant time if the result is within 1 of guess, which is not negative.
func CountThroughNear(timestamps []int64, limit int64, guess int) int {
	count := min(guess, len(timestamps))
	switch {
	case count < len(timestamps) && timestamps[count] <= limit:
		if count++; count < len(timestamps) && timestamps[count] <= limit {
			return count + CountThrough(timestamps[count:], limit)
		}
	case count > 0 && timestamps[count-1] > limit:
		if count--; count > 0 && timestamps[count-1] > limit {
			return CountThrough(timestamps[:count], limit)
		}
	}
	return count
}
