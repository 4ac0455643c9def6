package auth

import "testing"

func TestAZeroByteMakesNoSecondPassword(t *testing.T) {
	stored, err := HashPassword("pw")
	if err != nil || !matches(stored, "pw") || matches(stored, "pw\x00pw") {
		t.Errorf("the hash does not match its password alone: %v", err)
	}
	for _, password := range []string{"ab\x00ab", "\x00"} {
		if _, err := HashPassword(password); err == nil {
			t.Errorf("%q was taken", password)
		}
	}
}
