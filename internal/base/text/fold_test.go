package text

import "testing"

func TestContainsFold(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"shop.Orders", "orders"}: true, {"shop.orders", "P.ORD"}: true, {"x", ""}: true, {"Köln", "KÖL"}: true, {"Ärger", "är"}: true,
		{"a\xffb", "\xff"}: true, {"a\xffb", "\xfe"}: false, {"orders", "orderS2"}: false, {"@", "`"}: false,
	} {
		if ContainsFold(pair[0], pair[1]) != want {
			t.Errorf("%q in %q: want %t", pair[1], pair[0], want)
		}
	}
}
