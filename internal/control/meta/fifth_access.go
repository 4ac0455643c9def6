package meta

// AsUpdate returns all of an Access in one update.
func (a *Access) AsUpdate() *RightsUpdate {
	u := a.Answer(RightsQuery{})
	u.Page, u.Next = a.table.Page("", a.table.Bytes())
	return u
}
