package s3

// FreshCredentials lets a test choose a short patience.
var FreshCredentials = freshCredentials
