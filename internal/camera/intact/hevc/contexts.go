package hevc

import "github.com/steadycast/steadycast/internal/protocol/codec/entropy"

// Where each syntax element's contexts begin.
const (
	saoMerge       = 0
	saoType        = saoMerge + 1
	splitCU        = saoType + 1
	bypassFlag     = splitCU + 3
	skipFlag       = bypassFlag + 1
	predMode       = skipFlag + 3
	partMode       = predMode + 1
	prevIntra      = partMode + 4
	chromaMode     = prevIntra + 1
	rootCBF        = chromaMode + 1
	mergeFlag      = rootCBF + 1
	mergeIndex     = mergeFlag + 1
	interPred      = mergeIndex + 1
	refIndex       = interPred + 5
	mvpFlag        = refIndex + 2
	mvdGreater     = mvpFlag + 1
	splitTransform = mvdGreater + 2
	lumaCBF        = splitTransform + 3
	chromaCBF      = lumaCBF + 2
	qpDelta        = chromaCBF + 5
	transformSkip  = qpDelta + 2
	lastX          = transformSkip + 2
	lastY          = lastX + 18
	codedSubBlock  = lastY + 18
	significant    = codedSubBlock + 4
	greater1       = significant + 42
	greater2       = greater1 + 24
)

// contexts has room for any byte as an index, which spares each bin a check of bounds.
type contexts [256]entropy.Context

// reset follows §9.3.2.2.
func (c *contexts) reset(initType, qp int) {
	for first := range initValues {
		for n, value := range initValues[first][initType] {
			c[first+n] = entropy.NewContext(value>>4*5-45, value&15<<3-16, qp)
		}
	}
}

// initValues are tables 9-5 to 9-37, by initType.
var initValues = [...][3][]int{
	saoMerge:       {{153}, {153}, {153}},
	saoType:        {{200}, {185}, {160}},
	splitCU:        {{139, 141, 157}, {107, 139, 126}, {107, 139, 126}},
	bypassFlag:     {{154}, {154}, {154}},
	skipFlag:       {nil, {197, 185, 201}, {197, 185, 201}},
	predMode:       {nil, {149}, {134}},
	partMode:       {{184}, {154, 139, 154, 154}, {154, 139, 154, 154}},
	prevIntra:      {{184}, {154}, {183}},
	chromaMode:     {{63}, {152}, {152}},
	rootCBF:        {nil, {79}, {79}},
	mergeFlag:      {nil, {110}, {154}},
	mergeIndex:     {nil, {122}, {137}},
	interPred:      {nil, {95, 79, 63, 31, 31}, {95, 79, 63, 31, 31}},
	refIndex:       {nil, {153, 153}, {153, 153}},
	mvpFlag:        {nil, {168}, {168}},
	mvdGreater:     {nil, {140, 198}, {169, 198}},
	splitTransform: {{153, 138, 138}, {124, 138, 94}, {224, 167, 122}},
	lumaCBF:        {{111, 141}, {153, 111}, {153, 111}},
	chromaCBF:      {{94, 138, 182, 154, 154}, {149, 107, 167, 154, 154}, {149, 92, 167, 154, 154}},
	qpDelta:        {{154, 154}, {154, 154}, {154, 154}},
	transformSkip:  {{139, 139}, {139, 139}, {139, 139}},
	lastX:          lastValues,
	lastY:          lastValues,
	codedSubBlock:  {{91, 171, 134, 141}, {121, 140, 61, 154}, {121, 140, 61, 154}},
	significant: {
		{111, 111, 125, 110, 110, 94, 124, 108, 124, 107, 125, 141, 179, 153, 125, 107, 125, 141, 179, 153, 125, 107, 125, 141, 179, 153, 125,
			140, 139, 182, 182, 152, 136, 152, 136, 153, 136, 139, 111, 136, 139, 111},
		{155, 154, 139, 153, 139, 123, 123, 63, 153, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154,
			170, 153, 123, 123, 107, 121, 107, 121, 167, 151, 183, 140, 151, 183, 140},
		{170, 154, 139, 153, 139, 123, 123, 63, 124, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154, 166, 183, 140, 136, 153, 154,
			170, 153, 138, 138, 122, 121, 122, 121, 167, 151, 183, 140, 151, 183, 140},
	},
	greater1: {
		{140, 92, 137, 138, 140, 152, 138, 139, 153, 74, 149, 92, 139, 107, 122, 152, 140, 179, 166, 182, 140, 227, 122, 197},
		{154, 196, 196, 167, 154, 152, 167, 182, 182, 134, 149, 136, 153, 121, 136, 137, 169, 194, 166, 167, 154, 167, 137, 182},
		{154, 196, 167, 167, 154, 152, 167, 182, 182, 134, 149, 136, 153, 121, 136, 122, 169, 208, 166, 167, 154, 152, 167, 182},
	},
	greater2: {{138, 153, 136, 167, 152, 152}, {107, 167, 91, 122, 107, 167}, {107, 167, 91, 107, 107, 167}},
}

var lastValues = [3][]int{
	{110, 110, 124, 125, 140, 153, 125, 127, 140, 109, 111, 143, 127, 111, 79, 108, 123, 63},
	{125, 110, 94, 110, 95, 79, 125, 111, 110, 78, 110, 111, 111, 95, 94, 108, 123, 108},
	{125, 110, 124, 110, 95, 94, 125, 111, 111, 79, 125, 126, 111, 111, 79, 108, 123, 93},
}
